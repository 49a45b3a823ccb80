package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A leader can call out, while nothing can call it. */
@Timeout(180)
@Execution(CONCURRENT)
class CallBackTest {
    @TempDir
    Path root;

    @Test
    void anotherTakesItsPlaceAndNothingIsLost() throws Exception {
        try (Group group = new Group(root)) {
            group.startAll();
            group.commit(5);
            group.awaitAgreement(0, 1, 2);
            int uncalled = group.awaitLeader();
            int one = (uncalled + 1) % 3;
            int other = (uncalled + 2) % 3;

            group.wires.refuse(one, uncalled);
            group.wires.refuse(other, uncalled);
            Await.until(
                    group::toString,
                    () -> group.replica(one).isLeader() || group.replica(other).isLeader());
            group.commit(5);

            group.wires.heal();
            group.awaitAgreement(0, 1, 2);
            assertThat(group.acknowledged).hasSize(10);
        }
    }

    @Test
    void followersThatCanCallNobodyDoNotComplain() throws Exception {
        try (Group group = new Group(root)) {
            group.startAll();
            group.commit(5);
            group.awaitAgreement(0, 1, 2);
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            CallBack callBack = Insides.field(Insides.session(group.replica(follower)), "callBack", CallBack.class);

            group.wires.refuse(follower, leader);
            group.wires.refuse(follower, (leader + 2) % 3);
            Await.until(group::toString, () -> group.wires.refusals.get() >= 4);

            assertThat(Insides.field(callBack, "uncalled", Integer.class)).isNegative();
        }
    }
}
