package hearthcast.backport.standin;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Reflection on records and sealed types, for Jackson, from the marks that the build leaves on them. */
@Extensions
public final class ClassShapes {
    /** The names of its components. */
    @Retention(RetentionPolicy.RUNTIME)
    public @interface WasRecord {
        String[] value();
    }

    /** The classes that it permitted. */
    @Retention(RetentionPolicy.RUNTIME)
    public @interface WasSealed {
        Class<?>[] value();
    }

    /** One of a record's components. */
    @Replaces(RecordComponent.class)
    public static final class RecordPart {
        private final Field field;

        private RecordPart(Field field) {
            this.field = field;
        }

        public String getName() {
            return field.getName();
        }

        public Class<?> getType() {
            return field.getType();
        }

        public Method getAccessor() throws NoSuchMethodException {
            return field.getDeclaringClass().getDeclaredMethod(getName());
        }
    }

    private ClassShapes() {}

    public static boolean isRecord(Class<?> type) {
        return type.isAnnotationPresent(WasRecord.class);
    }

    public static RecordPart @Nullable [] getRecordComponents(Class<?> type) throws NoSuchFieldException {
        WasRecord mark = type.getAnnotation(WasRecord.class);
        if (mark == null) {
            return null;
        }
        String[] names = mark.value();
        RecordPart[] parts = new RecordPart[names.length];
        for (int at = 0; at < names.length; at++) {
            parts[at] = new RecordPart(type.getDeclaredField(names[at]));
        }
        return parts;
    }

    public static boolean isSealed(Class<?> type) {
        return type.isAnnotationPresent(WasSealed.class);
    }

    public static Class<?> @Nullable [] getPermittedSubclasses(Class<?> type) {
        WasSealed mark = type.getAnnotation(WasSealed.class);
        return mark == null ? null : mark.value();
    }
}
