package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host that is set up again may be given the folder that founded its group, which has the group's lineage and none of its data. */
@Timeout(180)
@Execution(CONCURRENT)
class BlankFolderTest {
    enum Disk {
        BLANK,
        EMPTY,
        /** Until the first snapshot is taken, this leaves only what founded the group. */
        WITHOUT_LOG
    }

    @TempDir
    Path root;

    private Group group;

    @BeforeEach
    void create() throws IOException {
        group = new Group(root);
    }

    @AfterEach
    void stop() throws IOException {
        group.close();
    }

    @ParameterizedTest
    @CsvSource({"EMPTY, BLANK", "BLANK, EMPTY", "BLANK, BLANK", "EMPTY, WITHOUT_LOG"})
    void twoWithNothingSavedCannotGoOnWithoutTheThird(Disk first, Disk second) throws Exception {
        runThenReplace(first, second);
        group.start(0, 1);
        group.awaitDetail(0, "replica 2 does not answer");

        assertThatThrownBy(() -> Replica.recover(group.dir(0))).hasMessageContaining("must have data");
        assertThat(group.replica(0).health().detail()).doesNotContain(Group.RECOVER);

        group.start(2);
        group.awaitDetail(0, "have both lost data");
        Replica.recover(group.dir(0));
        group.awaitAgreement(0, 1, 2);
    }

    /** The third may have been behind, and control must learn that entries may be gone. */
    @ParameterizedTest
    @CsvSource({"EMPTY, BLANK", "BLANK, BLANK"})
    void blankFolderCountsAmongTwoLostDisks(Disk first, Disk second) throws Exception {
        runThenReplace(first, second);
        group.start(0, 1, 2);

        group.awaitDetail(0, "have both lost data");
        group.awaitDetail(1, "have both lost data");
        assertThat(group.hasLeader()).isFalse();

        Replica.recover(group.dir(1));
        group.awaitAgreement(0, 1, 2);
        assertThat(group.replica(group.awaitLeader()).health().recoveries()).isOne();
    }

    @Test
    void oneBlankFolderRefillsByItself() throws Exception {
        runThenReplace(Disk.BLANK);

        group.startAll();

        group.awaitAgreement(0, 1, 2);
    }

    @Test
    void newGroupStartsWithOneEmptyDisk() throws Exception {
        Disks.wipe(group.dir(0));

        group.startAll();

        group.commit(5);
        group.awaitAgreement(0, 1, 2);
    }

    private void runThenReplace(Disk... disks) throws Exception {
        group.startAll();
        group.commit(20);
        group.awaitAgreement(0, 1, 2);
        group.stop(0, 1, 2);
        for (int index = 0; index < disks.length; index++) {
            Path dir = group.dir(index);
            Disks.wipe(disks[index] == Disk.WITHOUT_LOG ? dir.resolve("log") : dir);
            if (disks[index] == Disk.BLANK) {
                Replica.create(dir, Group.CLUSTER, Group.NAME, index, new IdList());
            }
        }
    }
}
