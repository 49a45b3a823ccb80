package hearthcast.raft;

import java.lang.reflect.Field;

/** Reaches the locks of a running replica, so that a test can hold one of its threads at a chosen step. */
final class Insides {
    private Insides() {}

    static RatisSession session(Replica replica) throws ReflectiveOperationException {
        return field(replica, "supervisor", Supervisor.class).sessionIfAny();
    }

    static <T> T field(Object owner, String name, Class<T> type) throws ReflectiveOperationException {
        return type.cast(find(owner, name).get(owner));
    }

    static Field find(Object owner, String name) throws NoSuchFieldException {
        for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getName().equals(name)) {
                    field.setAccessible(true);
                    return field;
                }
            }
        }
        throw new NoSuchFieldException(name);
    }
}
