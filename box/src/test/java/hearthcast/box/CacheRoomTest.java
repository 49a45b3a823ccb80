package hearthcast.box;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CacheRoomTest {
    private static final long MB = 1 << 20;

    @Test
    void aFullDisksTroubleEndsWhenOthersFreeItAndNotWhenTheCacheDoes() {
        CacheRoom room = new CacheRoom(1_000 * MB);
        long whole = room.offerBytes();
        room.add(1, 100 * MB);
        room.onDiskFull(0);

        room.remove(1);
        room.onFreeBytes(100 * MB);
        assertThat(room.isInTrouble()).isTrue();

        room.onFreeBytes(200 * MB);
        assertThat(room.isInTrouble()).isFalse();
        assertThat(room.offerBytes()).isEqualTo(whole);
    }
}
