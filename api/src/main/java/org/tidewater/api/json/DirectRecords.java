package org.tidewater.api.json;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.module.SimpleModule;

/**
 * Makes the API's records through a handle that is prepared once. Jackson prepares one for each
 * object, which is a quarter of the cost of reading it.
 */
final class DirectRecords extends ValueInstantiators.Base {
  static SimpleModule module() {
    return new SimpleModule("direct records") {
      @Override
      public void setupModule(SetupContext context) {
        context.addValueInstantiators(new DirectRecords());
      }
    };
  }

  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueInstantiator usual) {
    Class<?> type = bean.getBeanClass();
    if (type.getPackage() == getClass().getPackage()
        && Modifier.isPublic(type.getModifiers())
        && usual instanceof StdValueInstantiator standard
        && usual.getWithArgsCreator() != null
        && usual.getWithArgsCreator().getMember() instanceof Constructor<?> constructor) {
      return new Direct(standard, constructor);
    }
    return usual;
  }

  private static final class Direct extends StdValueInstantiator {
    private final MethodHandle create;

    Direct(StdValueInstantiator standard, Constructor<?> constructor) {
      super(standard);
      try {
        MethodHandle plain = MethodHandles.lookup().unreflectConstructor(constructor);
        create =
            plain
                .asType(plain.type().generic())
                .asSpreader(Object[].class, constructor.getParameterCount());
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("a public record has a public constructor", e);
      }
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
      try {
        return (Object) create.invokeExact(arguments);
      } catch (Error e) {
        throw e;
      } catch (Throwable refusal) {
        return context.handleInstantiationProblem(getValueClass(), arguments, refusal);
      }
    }
  }
}
