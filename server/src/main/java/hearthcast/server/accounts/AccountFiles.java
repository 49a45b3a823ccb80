package hearthcast.server.accounts;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.csv.CsvLine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The cluster folder's {@code accounts/}: the {@link TokenKey}, and for each run of {@code hearthcast tokens} a list of its new devices,
 * which is never changed. No server stores a subscriber's name.
 */
public record AccountFiles(Path folder) {
    private static final List<String> COLUMNS = List.of("box", "device", "account");
    private static final Pattern ID = Pattern.compile("\\d{1,18}");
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
            files.filter(file -> String.valueOf(file.getFileName()).matches("\\d+\\.csv"))
                    .sorted()
                    .forEachOrdered(file -> CsvFile.read(file, COLUMNS, row -> {
                        List<String> values = row.values();
                        if (!ID.matcher(values.getFirst()).matches()) {
                            throw new BadInput(row.where() + "the file has been changed; copy it from a backup");
                        }
                        action.accept(new Device(values.get(1), values.get(2)), Long.parseLong(values.getFirst()));
                    }));
        }
    }

    Path keyFile() {
        return folder.resolve("tokens.key");
    }

    /** At least one. The list is named after an id in it, which no other list has. */
    void add(Map<Device, Long> boxes) throws IOException {
        StringBuilder text = new StringBuilder(CsvLine.of(COLUMNS));
        boxes.forEach((device, box) -> text.append(CsvLine.of(List.of(box, device.name, device.account))));
        DurableFiles.write(
                folder.resolve(boxes.values().iterator().next() + ".csv"),
                text.toString().getBytes(StandardCharsets.UTF_8));
    }
}
