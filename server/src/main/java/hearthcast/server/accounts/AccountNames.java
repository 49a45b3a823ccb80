package hearthcast.server.accounts;

import hearthcast.BadInput;
import hearthcast.protocol.auth.DeviceId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;

/** Each device's account, packed so that a device takes 12 bytes and its account's name. */
public final class AccountNames {
    private final Path folder;
    private final ExpandableArrayBuffer names = new ExpandableArrayBuffer();
    private final IntArrayList starts = new IntArrayList();
    private final int[] numbers;
    private int length;

    public AccountNames(AccountFiles files) throws IOException {
        folder = files.folder();
        IntArrayList listed = new IntArrayList();
        files.forEach((device, number) -> {
            listed.addInt(number);
            starts.addInt(length);
            length += names.putStringUtf8(length, device.account());
        });
        numbers = listed.toIntArray();
    }

    public boolean isEmpty() {
        return numbers.length == 0;
    }

    /** Empty for a box that enrolled with the shared token. Refuses one whose token is not on the lists. */
    public String of(long box) {
        if (DeviceId.device(box) == DeviceId.NONE) {
            return "";
        }
        int place = Arrays.binarySearch(numbers, DeviceId.device(box));
        if (place < 0) {
            throw new BadInput(folder + " lacks the account of box " + box
                    + ": copy accounts/ from the cluster folder in which `hearthcast tokens` ran");
        }
        return names.getStringUtf8(starts.getInt(place));
    }
}
