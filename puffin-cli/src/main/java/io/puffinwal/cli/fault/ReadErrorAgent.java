package io.puffinwal.cli.fault;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * A Java agent that makes reads fail as they do on EIO. It needs no compiler, privilege or hook in
 * the node. It prefixes each {@code read} method of the JDK's file channel with:
 *
 * <pre>{@code
 * if (new File(markerDirectory + path).exists()) throw new IOException("Input/output error");
 * }</pre>
 */
public final class ReadErrorAgent {
  private static final String CHANNEL_CLASS_NAME = "sun.nio.ch.FileChannelImpl";
  private static final ClassDesc FILE = ClassDesc.of("java.io.File");
  private static final ClassDesc IO_EXCEPTION = ClassDesc.of("java.io.IOException");

  private final Path markerDirectory;

  ReadErrorAgent(Path markerDirectory) {
    this.markerDirectory = markerDirectory;
  }

  /** Returns the JVM option that loads the agent from the class path. */
  String createJvmOption() throws IOException {
    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", ReadErrorAgent.class.getName());
    attributes.putValue("Can-Redefine-Classes", "true");
    Path jarFile = Files.createDirectories(markerDirectory).resolveSibling("read-error-agent.jar");
    new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
    return "-javaagent:" + jarFile + "=" + markerDirectory;
  }

  /** Makes every read of the absolute path {@code file} fail until {@link #clearReadErrors}. */
  void injectReadErrors(Path file) throws IOException {
    Path markerFile = Path.of(markerDirectory.toString(), file.toString());
    Files.createDirectories(markerFile.getParent());
    Files.createFile(markerFile);
  }

  void clearReadErrors() throws IOException {
    DataDirectories.deleteContents(markerDirectory);
  }

  /** The agent's entry point in the node's JVM. */
  public static void premain(String markerDirectory, Instrumentation instrumentation)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    Class<?> channelClass = Class.forName(CHANNEL_CLASS_NAME);
    var transform =
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString("read"),
            new CodeTransform() {
              @Override
              public void atStart(CodeBuilder code) {
                emitMarkerCheck(code, markerDirectory);
              }

              @Override
              public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
              }
            });
    try (var input = channelClass.getResourceAsStream(channelClass.getSimpleName() + ".class")) {
      ClassFile classFile = ClassFile.of();
      byte[] bytecode = classFile.transformClass(classFile.parse(input.readAllBytes()), transform);
      instrumentation.redefineClasses(new ClassDefinition(channelClass, bytecode));
    }
  }

  private static void emitMarkerCheck(CodeBuilder code, String markerDirectory) {
    ClassDesc channel = ClassDesc.of(CHANNEL_CLASS_NAME);
    Label originalCode = code.newLabel();
    code.aload(0).getfield(channel, "path", CD_String).ifnull(originalCode);
    code.new_(FILE).dup().ldc(markerDirectory).aload(0).getfield(channel, "path", CD_String);
    code.invokespecial(FILE, INIT_NAME, MethodTypeDesc.of(CD_void, CD_String, CD_String));
    code.invokevirtual(FILE, "exists", MethodTypeDesc.of(CD_boolean)).ifeq(originalCode);
    code.new_(IO_EXCEPTION).dup().ldc("Input/output error");
    code.invokespecial(IO_EXCEPTION, INIT_NAME, MethodTypeDesc.of(CD_void, CD_String)).athrow();
    code.labelBinding(originalCode);
  }
}
