package hearthcast.server.accounts;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.accounts.AccountFiles.Device;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.csv.CsvLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Makes the tokens for a list of devices. A token is printed only once its account is on disk, and a repeat prints the same ones. */
public record TokenIssuer(AccountFiles files, ClusterSpec spec, Registrar control) {
    private static final List<String> COLUMNS = List.of("device", "account", "region");
    private static final int MOST_CHARACTERS = 64;

    /** How a spreadsheet saves a long number. Many subscribers would share such an account. */
    private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

    /** Tokens are signed on all cores, so many at a time. */
    private static final int SIGNED_AT_ONCE = 8_192;

    public interface Registrar {
        /** Returns once control accepts tokens under this key, with an id that no home has had for each of these regions. */
        List<Long> register(String key, List<Integer> regions) throws IOException, InterruptedException;
    }

    /** Without one, {@link #issue} makes a key. */
    public boolean hasKey() {
        return Files.exists(files.keyFile());
    }

    public int issue(Path list, Consumer<String> out) throws IOException, InterruptedException {
        return issue(list, out, _ -> {});
    }

    /** Prints {@code device,account,box,token}, and returns how many of the devices are new. Each that had another id gets a notice. */
    public int issue(Path list, Consumer<String> out, Consumer<String> notices)
            throws IOException, InterruptedException {
        Map<Device, Integer> regions = read(list);
        try (FolderLock _ = FolderLock.take(DurableFiles.createFolder(files.folder()))) {
            Map<Device, Long> boxes = new HashMap<>();
            files.forEach((device, box) -> {
                if (regions.getOrDefault(device, -1) == HomeId.region(box)) {
                    boxes.put(device, box);
                }
            });
            List<Device> fresh = regions.keySet().stream()
                    .filter(device -> !boxes.containsKey(device))
                    .toList();
            Set<String> freshNames = fresh.stream().map(Device::name).collect(Collectors.toSet());
            List<String> changes = new ArrayList<>();
            files.forEach((device, box) -> {
                if (freshNames.contains(device.name())) {
                    changes.add(
                            "%s gets a new id, but is also box %d of account %s; revoke that once its receipts are in"
                                    .formatted(device.name(), box, device.account()));
                }
            });
            if (!hasKey()) {
                TokenKey.fresh().write(files.keyFile());
            }
            TokenKey key = TokenKey.read(files.keyFile());
            List<Long> ids = control.register(
                    key.publicHalf(), fresh.stream().map(regions::get).toList());
            Map<Device, Long> added = new LinkedHashMap<>();
            fresh.forEach(device -> added.put(device, ids.get(added.size())));
            if (!added.isEmpty()) {
                files.add(added);
            }
            boxes.putAll(added);
            changes.forEach(notices);
            out.accept("device,account,box,token\n");
            regions.keySet().stream()
                    .gather(Gatherers.windowFixed(SIGNED_AT_ONCE))
                    .map(some -> some.parallelStream()
                            .map(device -> line(device, Objects.requireNonNull(boxes.get(device)), key))
                            .collect(Collectors.joining()))
                    .forEach(out);
            return added.size();
        }
    }

    private static String line(Device device, long box, TokenKey key) {
        return CsvLine.of(List.of(
                device.name(),
                device.account(),
                box,
                key.sign(box, device.account()).text()));
    }

    private Map<Device, Integer> read(Path list) {
        Map<Device, Integer> regions = new LinkedHashMap<>();
        var _ = CsvFile.readSheet(list, COLUMNS, spec.regions().size() > 1 ? COLUMNS.size() : 2, row -> {
            List<String> names = row.values().subList(0, 2);
            if (!names.stream()
                    .allMatch(name -> !name.isEmpty() && name.length() <= MOST_CHARACTERS && CsvLine.isSafe(name))) {
                throw new BadInput(row.where() + "a device and an account each have 1 to " + MOST_CHARACTERS
                        + " characters on one line, and do not start like a spreadsheet's formula, with =, +, - or @");
            }
            if (names.stream().anyMatch(ROUNDED.asMatchPredicate())) {
                throw new BadInput(row.where() + "a spreadsheet has rounded a number in " + String.join(", ", names)
                        + "; make the list again, and keep both columns as text");
            }
            if (regions.put(new Device(names.getFirst(), names.getLast()), region(row)) != null) {
                throw new BadInput(row.where()
                        + "an earlier row has the same device and account, and two boxes cannot share a token");
            }
        });
        if (regions.isEmpty()) {
            throw new BadInput(list + " names no device");
        }
        return regions;
    }

    private int region(CsvFile.Row row) {
        String name = row.values().getLast();
        try {
            return name.isEmpty() && spec.regions().size() == 1 ? 0 : spec.regionIndex(name);
        } catch (BadInput unknown) {
            throw new BadInput(row.where() + unknown.getMessage(), unknown);
        }
    }
}
