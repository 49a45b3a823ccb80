package hearthcast.lab.bench.placement;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.DataFormatException;
import tools.jackson.core.JacksonException;

/**
 * What one host prints of a benchmark on several machines.
 *
 * @param run the same on all hosts that were given the same options
 * @param busy the share of the machine that was in use, by anyone
 * @param lateUs how long after the start this host was ready
 */
public record HostPart(
        int version,
        String run,
        int host,
        int hosts,
        Job job,
        int cores,
        double busy,
        long lateUs,
        long seconds,
        PlacementTally.Packed tally) {
    static final int VERSION = 6;

    enum Job {
        CONTROL,
        SCHEDULERS,
        LEDGER,
        RECEIPTS,
        GENERATOR
    }

    public static HostPart read(Path file) {
        try {
            List<String> lines =
                    Files.readString(file).replace("\uFEFF", "").strip().lines().toList();
            HostPart part = lines.isEmpty() ? null : Json.MAPPER.readValue(lines.getLast(), HostPart.class);
            if (part == null || part.version != VERSION) {
                throw new BadInput(file + " does not end in a host's result of this version");
            }
            return part;
        } catch (IOException | JacksonException e) {
            throw new BadInput(
                    "cannot read a host's result from " + file + ": "
                            + e.getClass().getSimpleName(),
                    e);
        }
    }

    /** The figures of the whole run. Needs every host's part, once. */
    public static Map<String, Object> merge(List<HostPart> parts) {
        HostPart first = parts.getFirst();
        BitSet seen = new BitSet();
        PlacementTally tally = new PlacementTally();
        for (HostPart part : parts) {
            if (!part.run.equals(first.run) || seen.get(part.host)) {
                throw new BadInput("host " + part.host + "'s result is given twice, or is from another run");
            }
            seen.set(part.host);
            try {
                tally.add(PlacementTally.unpack(part.tally));
            } catch (DataFormatException | IllegalArgumentException e) {
                throw new BadInput("host " + part.host + "'s result is damaged", e);
            }
        }
        if (seen.cardinality() < first.hosts) {
            throw new BadInput("host " + seen.nextClearBit(0) + "'s result is missing");
        }
        Map<String, Object> result = Summary.of(tally, first.seconds);
        result.put("late_hosts", parts.stream().filter(part -> part.lateUs > 0).count());
        Map<String, Object> machines = new LinkedHashMap<>();
        for (Job job : Job.values()) {
            List<HostPart> alike =
                    parts.stream().filter(part -> part.job == job).toList();
            if (!alike.isEmpty()) {
                machines.put(job.name().toLowerCase(Locale.ROOT), describe(alike));
            }
        }
        result.put("machines", machines);
        return result;
    }

    private static Map<String, Object> describe(List<HostPart> alike) {
        DoubleSummaryStatistics busy =
                alike.stream().mapToDouble(HostPart::busy).summaryStatistics();
        return Map.of(
                "count",
                alike.size(),
                "cores",
                alike.stream().mapToInt(HostPart::cores).sum(),
                "busy_mean",
                Math.rint(100 * busy.getAverage()) / 100,
                "busy_most",
                Math.rint(100 * busy.getMax()) / 100);
    }
}
