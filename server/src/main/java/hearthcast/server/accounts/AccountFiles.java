package hearthcast.server.accounts;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Sha256;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.csv.CsvLine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster folder's {@code accounts/}: the {@link TokenKey}, and for each run of {@code hearthcast tokens} a list of its new devices,
 * which is never changed. It is the only record of whom to pay, so its name has a checksum of its rows. No server stores a subscriber's name.
 */
public record AccountFiles(Path folder) {
    private static final List<String> COLUMNS = List.of("box", "device", "account");
    private static final Pattern ID = Pattern.compile("\\d{1,18}");
    private static final int CHECKSUM_BYTES = 8;

    /** An id in the list, and the checksum, which 0.7.0 did not write. */
    private static final Pattern LIST_NAME = Pattern.compile("\\d+(?:-(\\p{XDigit}+))?\\.csv");

    private static final long UNLISTED = -1;

    /** The operator's name for a device, and the account that it earns for. Another account makes it another device. */
    public record Device(String name, String account) {}

    public static AccountFiles of(ClusterDir cluster) {
        return new AccountFiles(cluster.path().resolve("accounts"));
    }

    /** Each box's account, which is empty if no list has it. It takes about 60 bytes a device. */
    public LongFunction<String> byBox() throws IOException {
        StringBuilder names = new StringBuilder();
        Long2LongHashMap places = new Long2LongHashMap(UNLISTED);
        forEach((device, box) -> {
            long start = names.length();
            if (places.put(
                            box,
                            start << Integer.SIZE | names.append(device.account).length())
                    != UNLISTED) {
                throw new BadInput(folder + " lists box " + box + " twice; copy it from a backup");
            }
        });
        if (places.isEmpty()) {
            throw new BadInput(folder + " lists no device; copy it from the folder in which `hearthcast tokens` ran");
        }
        return box -> {
            long place = places.get(box);
            return place == UNLISTED ? "" : names.substring((int) (place >>> Integer.SIZE), (int) place);
        };
    }

    /** Every device that has a token, with its id. */
    public void forEach(ObjLongConsumer<Device> action) throws IOException {
        if (!Files.isDirectory(folder)) {
            return;
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                Matcher name = LIST_NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches()) {
                    read(file, name.group(1), action);
                }
            }
        }
    }

    /** Nothing of a damaged list is passed on. */
    private static void read(Path file, @Nullable String checksum, ObjLongConsumer<Device> action) throws IOException {
        BadInput damaged = new BadInput(file + " has been cut short or changed; copy it from a backup");
        if (checksum == null && !endsWithLine(file)) {
            throw damaged;
        }
        List<List<String>> rows = new ArrayList<>();
        try {
            CsvFile.read(file, COLUMNS, row -> rows.add(row.values()));
        } catch (BadInput unreadable) {
            throw new BadInput(unreadable.getMessage() + "; copy it from a backup", unreadable);
        }
        if (rows.isEmpty()
                || !rows.stream().allMatch(row -> ID.matcher(row.getFirst()).matches())
                || (checksum != null && !checksum.equals(checksum(text(rows))))) {
            throw damaged;
        }
        rows.forEach(row -> action.accept(new Device(row.get(1), row.get(2)), Long.parseLong(row.getFirst())));
    }

    private static boolean endsWithLine(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        return bytes.length > 0 && bytes[bytes.length - 1] == '\n';
    }

    Path keyFile() {
        return folder.resolve("tokens.key");
    }

    /** At least one. */
    void add(Map<Device, Long> boxes) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        boxes.forEach((device, box) -> rows.add(List.of(box.toString(), device.name, device.account)));
        byte[] text = text(rows);
        DurableFiles.write(folder.resolve(rows.getFirst().getFirst() + "-" + checksum(text) + ".csv"), text);
    }

    private static byte[] text(List<List<String>> rows) {
        return Stream.concat(Stream.of(COLUMNS), rows.stream())
                .map(CsvLine::of)
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
    }

    private static String checksum(byte[] text) {
        return HexFormat.of().formatHex(Sha256.of(text), 0, CHECKSUM_BYTES);
    }
}
