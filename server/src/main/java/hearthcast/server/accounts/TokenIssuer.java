package hearthcast.server.accounts;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.protocol.auth.DeviceId;
import hearthcast.server.accounts.AccountFiles.Device;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.csv.CsvLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Makes the tokens for a list of devices. A token is printed only once its account is on disk, and a repeat prints the same ones. */
public record TokenIssuer(AccountFiles files, Numbers control) {
    private static final int MOST_CHARACTERS = 64;

    /** How a spreadsheet saves a long number. Many subscribers would share such an account. */
    private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

    /** Tokens are signed on all cores, so many at a time. */
    private static final int SIGNED_AT_ONCE = 8_192;

    /** Has control accept tokens under this key, and returns the first of so many numbers that are new, from {@code least} on. */
    public interface Numbers {
        int reserve(String key, int least, int count) throws IOException;
    }

    /** Prints {@code device,account,box,token}, and returns how many of the devices are new. */
    public int issue(Path list, Consumer<String> out) throws IOException {
        Map<Device, Integer> numbers = read(list);
        try (FolderLock _ = FolderLock.take(DurableFiles.createFolder(files.folder()))) {
            AtomicInteger next = new AtomicInteger();
            files.forEach((device, number) -> {
                numbers.replace(device, number);
                next.set(number + 1);
            });
            List<Device> fresh = numbers.entrySet().stream()
                    .filter(each -> each.getValue() == DeviceId.NONE)
                    .map(Map.Entry::getKey)
                    .toList();
            if (Files.notExists(files.keyFile())) {
                TokenKey.fresh().write(files.keyFile());
            }
            TokenKey key = TokenKey.read(files.keyFile());
            int first = control.reserve(key.publicHalf(), next.get(), fresh.size());
            if (!fresh.isEmpty()) {
                files.add(first, fresh);
            }
            for (int nth = 0; nth < fresh.size(); nth++) {
                numbers.put(fresh.get(nth), first + nth);
            }
            print(numbers, key, out);
            return fresh.size();
        }
    }

    private static void print(Map<Device, Integer> numbers, TokenKey key, Consumer<String> out) {
        out.accept("device,account,box,token\n");
        numbers.entrySet().stream()
                .gather(Gatherers.windowFixed(SIGNED_AT_ONCE))
                .map(some -> some.parallelStream()
                        .map(each -> line(each.getKey(), each.getValue(), key))
                        .collect(Collectors.joining()))
                .forEach(out);
    }

    private static String line(Device device, int number, TokenKey key) {
        return CsvLine.of(List.of(
                device.name(),
                device.account(),
                DeviceId.of(0, 0, number, 0),
                key.sign(number, device.account()).text()));
    }

    private static Map<Device, Integer> read(Path list) {
        Map<Device, Integer> numbers = new LinkedHashMap<>();
        CsvFile.read(list, List.of("device", "account"), row -> {
            if (!row.values().stream()
                    .allMatch(name -> !name.isEmpty() && name.length() <= MOST_CHARACTERS && CsvLine.isSafe(name))) {
                throw new BadInput(row.where() + "a device and an account each have 1 to " + MOST_CHARACTERS
                        + " characters on one line, and do not start like a spreadsheet's formula, with =, +, - or @");
            }
            if (row.values().stream().anyMatch(ROUNDED.asMatchPredicate())) {
                throw new BadInput(row.where() + "a spreadsheet has rounded a number in "
                        + String.join(", ", row.values()) + "; make the list again, and keep both columns as text");
            }
            if (numbers.put(new Device(row.values().getFirst(), row.values().getLast()), DeviceId.NONE) != null) {
                throw new BadInput(row.where()
                        + "an earlier row has the same device and account, and two boxes cannot share a token");
            }
        });
        if (numbers.isEmpty()) {
            throw new BadInput(list + " names no device");
        }
        return numbers;
    }
}
