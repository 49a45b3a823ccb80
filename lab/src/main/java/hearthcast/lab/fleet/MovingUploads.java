package hearthcast.lab.fleet;

import java.util.LinkedHashMap;

/**
 * Counts from one box's packets how many of its uploads move at once, whatever its core says.
 *
 * <p>An upload moves from the first to the last time that it answers its holder with data, or sends some that asks for no
 * answer. Probes of a silent holder are no movement. So an upload that moves again was moving when each upload that has begun since began.
 */
final class MovingUploads {
    /** Far more than any box has slots. One that moves is heard from too often to be forgotten. */
    private static final int MOST_KEPT = 64;

    private final int slots;
    private final Runnable onExcess;
    private final LinkedHashMap<Long, Upload> byTransfer = new LinkedHashMap<>(2, 0.75f, true);
    private long moves;
    private long latestFirstMove;

    private static final class Upload {
        long wholeName;
        boolean isAsked;
        long firstMove;
        long lastMove;
        /** How many others were moving at its first move. */
        int others;
    }

    /** {@code onExcess} runs once for each upload that began with no slot free. */
    MovingUploads(int slots, Runnable onExcess) {
        this.slots = slots;
        this.onExcess = onExcess;
    }

    /** @param wholeName 0 if the packet lacks it. In a large drill, two of a box's recent uploads can share the short one. */
    void onHolderHeard(long transfer, long wholeName) {
        Upload upload = byTransfer.get(transfer);
        if (upload == null || (wholeName != 0 && upload.wholeName != 0 && wholeName != upload.wholeName)) {
            upload = new Upload();
            byTransfer.put(transfer, upload);
        }
        upload.wholeName = wholeName == 0 ? upload.wholeName : wholeName;
        upload.isAsked = true;
        if (byTransfer.size() > MOST_KEPT) {
            byTransfer.pollFirstEntry();
        }
    }

    void onDataSent(long transfer, boolean asksForAnswer) {
        Upload upload = byTransfer.get(transfer);
        if (upload == null || (asksForAnswer && !upload.isAsked)) {
            return;
        }
        upload.isAsked = false;
        moves++;
        if (upload.firstMove == 0) {
            upload.firstMove = moves;
            latestFirstMove = moves;
            check(upload);
        } else if (latestFirstMove > upload.lastMove) {
            for (Upload later : byTransfer.values()) {
                if (later.firstMove > upload.lastMove) {
                    later.others++;
                    check(later);
                }
            }
        }
        upload.lastMove = moves;
    }

    private void check(Upload upload) {
        if (upload.others == slots) {
            onExcess.run();
        }
    }
}
