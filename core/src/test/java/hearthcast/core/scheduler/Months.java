package hearthcast.core.scheduler;

import java.lang.reflect.Field;

/** Puts a shard in a state that takes months to reach. */
public final class Months {
    private Months() {}

    /** As if the box had been given so many grants in its present term. */
    public static void skipToGrant(Shard shard, long box, int number) throws ReflectiveOperationException {
        Field roster = Shard.class.getDeclaredField("roster");
        roster.setAccessible(true);
        ((Roster) roster.get(shard)).byId(box).nextGrant = number;
    }
}
