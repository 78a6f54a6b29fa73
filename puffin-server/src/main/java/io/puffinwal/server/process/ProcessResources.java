package io.puffinwal.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * The limits that the machine, the container and the JVM options set for this process.
 *
 * @param memoryBytes the memory of the machine or container, or {@code -XX:MaxRAM} if that is less
 */
record ProcessResources(
    long memoryBytes, long maxHeapBytes, long maxDirectBytes, long maxDescriptorCount) {
  static ProcessResources readLimits() {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long memoryBytes = system.getTotalMemorySize();
    VMOption maxRam = jvm.getVMOption("MaxRAM");
    if (maxRam.getOrigin() != VMOption.Origin.DEFAULT) {
      memoryBytes = Math.min(memoryBytes, Long.parseLong(maxRam.getValue()));
    }
    long heapBytes = Runtime.getRuntime().maxMemory();
    long directBytes = Long.parseLong(jvm.getVMOption("MaxDirectMemorySize").getValue());
    return new ProcessResources(
        memoryBytes,
        heapBytes,
        directBytes == 0 ? heapBytes : directBytes,
        system.getMaxFileDescriptorCount());
  }
}
