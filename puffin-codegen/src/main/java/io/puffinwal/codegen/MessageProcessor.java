package io.puffinwal.codegen;

import java.io.IOException;
import java.io.Writer;
import java.util.Set;
import javax.annotation.processing.AbstractProcessor;
import javax.annotation.processing.Filer;
import javax.annotation.processing.RoundEnvironment;
import javax.annotation.processing.SupportedAnnotationTypes;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.Element;
import javax.lang.model.element.TypeElement;
import javax.tools.FileObject;
import javax.tools.StandardLocation;

/**
 * Generates the codec and the schema file for the enum that is annotated as the message table. See
 * journal/message-schema.md for the libraries that were measured instead.
 */
@SupportedAnnotationTypes("io.puffinwal.protocol.message.MessageTable")
public final class MessageProcessor extends AbstractProcessor {
  @Override
  public SourceVersion getSupportedSourceVersion() {
    return SourceVersion.latestSupported();
  }

  @Override
  public boolean process(Set<? extends TypeElement> annotations, RoundEnvironment round) {
    for (TypeElement annotation : annotations) {
      for (Element table : round.getElementsAnnotatedWith(annotation)) {
        try {
          writeFiles(new SchemaReader(processingEnv.getElementUtils()).readSchema(table), table);
        } catch (SchemaReader.SchemaException | IOException e) {
          processingEnv.getMessager().printError(e.toString(), table);
        }
      }
    }
    return false;
  }

  private void writeFiles(MessageSchema schema, Element table) throws IOException {
    Filer filer = processingEnv.getFiler();
    writeFile(
        filer.createSourceFile(schema.packageName() + "." + CodecWriter.CLASS_NAME, table),
        CodecWriter.generateSource(schema));
    writeFile(
        filer.createResource(
            StandardLocation.CLASS_OUTPUT, schema.packageName(), SchemaFileWriter.FILE_NAME, table),
        SchemaFileWriter.generateSource(schema));
  }

  private static void writeFile(FileObject file, String content) throws IOException {
    try (Writer writer = file.openWriter()) {
      writer.write(content);
    }
  }
}
