package io.puffinwal.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The limits that the machine, the container and the JVM options set for this process.
 *
 * @param memoryBytes the memory of the machine or container, or the part that {@code
 *     bin/java-server} has assigned
 */
record ProcessResources(
    long memoryBytes, long maxHeapBytes, long maxDirectBytes, long maxDescriptorCount) {
  static ProcessResources readLimits() {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long memoryBytes =
        Math.min(system.getTotalMemorySize(), Long.getLong("puffin.memoryBytes", Long.MAX_VALUE));
    long heapBytes = Runtime.getRuntime().maxMemory();
    long directBytes = Long.parseLong(jvm.getVMOption("MaxDirectMemorySize").getValue());
    return new ProcessResources(
        memoryBytes,
        heapBytes,
        directBytes == 0 ? heapBytes : directBytes,
        system.getMaxFileDescriptorCount());
  }
}
