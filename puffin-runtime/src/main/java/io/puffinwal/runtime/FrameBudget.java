package io.puffinwal.runtime;

/** Admits the incoming frames of one connection that span socket reads. Used only on its loop. */
public interface FrameBudget {
  FrameBudget UNLIMITED =
      new FrameBudget() {
        @Override
        public boolean tryReserveFrame(int frameBytes, int receivedBytes) {
          return true;
        }

        @Override
        public void releaseFrame() {}

        @Override
        public boolean hasWaitingFrames() {
          return false;
        }
      };

  /**
   * Returns true if the connection may allocate its incomplete frame. Otherwise it keeps only the
   * {@code receivedBytes}, and repeats the call with its next input. The budget disables reading
   * while the frame waits.
   */
  boolean tryReserveFrame(int frameBytes, int receivedBytes);

  /** Ends the reservation, or the wait for it, because the frame is complete. */
  void releaseFrame();

  /**
   * Returns true if a frame of any connection waits, so that this one's next frame may wait too.
   */
  boolean hasWaitingFrames();
}
