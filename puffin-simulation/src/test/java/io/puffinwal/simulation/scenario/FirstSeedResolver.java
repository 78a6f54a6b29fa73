package io.puffinwal.simulation.scenario;

import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Gives a {@link Scenario} seed 1 in a plain test, which {@code ExpectedToFail} requires. */
final class FirstSeedResolver extends TypeBasedParameterResolver<RepetitionInfo> {
  @Override
  public RepetitionInfo resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return new RepetitionInfo() {
      @Override
      public int getCurrentRepetition() {
        return 1;
      }

      @Override
      public int getTotalRepetitions() {
        return 1;
      }

      @Override
      public int getFailureCount() {
        return 0;
      }

      @Override
      public int getFailureThreshold() {
        return Integer.MAX_VALUE;
      }
    };
  }
}
