package hearthcast.server.accounts;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.protocol.auth.DeviceId;
import hearthcast.server.cluster.ClusterDir;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.csv.CsvLine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The cluster folder's {@code accounts/}: the {@link TokenKey}, and for each run of {@code hearthcast tokens} a list of its new devices,
 * which is never changed. No server holds a subscriber's name.
 */
public record AccountFiles(Path folder) {
    private static final List<String> COLUMNS = List.of("number", "device", "account");
    private static final Pattern NUMBER = Pattern.compile("1?\\d{1,9}");

    /** The operator's name for a device, and the account that it earns for. Another account makes it another device. */
    record Device(String name, String account) {}

    public static AccountFiles of(ClusterDir cluster) {
        return new AccountFiles(cluster.path().resolve("accounts"));
    }

    Path keyFile() {
        return folder.resolve("tokens.key");
    }

    /** Every device that has a token, with its number, in rising order. */
    void forEach(ObjIntConsumer<Device> action) throws IOException {
        if (!Files.isDirectory(folder)) {
            return;
        }
        AtomicInteger last = new AtomicInteger(DeviceId.NONE);
        try (Stream<Path> files = Files.list(folder)) {
            files.filter(file -> String.valueOf(file.getFileName()).matches("\\d{10}\\.csv"))
                    .sorted()
                    .forEachOrdered(file -> CsvFile.read(file, COLUMNS, row -> {
                        String text = row.values().getFirst();
                        int number = NUMBER.matcher(text).matches() ? Integer.parseInt(text) : DeviceId.NONE;
                        if (number <= last.getAndSet(number)) {
                            throw new BadInput(row.where() + "the file has been changed; copy it from a backup");
                        }
                        action.accept(
                                new Device(row.values().get(1), row.values().get(2)), number);
                    }));
        }
    }

    void add(int first, List<Device> devices) throws IOException {
        StringBuilder text = new StringBuilder(CsvLine.of(COLUMNS));
        for (int nth = 0; nth < devices.size(); nth++) {
            text.append(CsvLine.of(List.of(first + nth, devices.get(nth).name, devices.get(nth).account)));
        }
        DurableFiles.write(
                folder.resolve(String.format(Locale.ROOT, "%010d.csv", first)),
                text.toString().getBytes(StandardCharsets.UTF_8));
    }
}
