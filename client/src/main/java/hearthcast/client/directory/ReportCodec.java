package hearthcast.client.directory;

import hearthcast.client.directory.Played.Count;
import hearthcast.client.directory.Played.Report;
import hearthcast.client.directory.Played.Tally;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewSample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A {@link Report} as a datagram carries it, less the home and epoch that the envelope names. Reading its JSON was a quarter of all that
 * a scheduler did for polls. A new field goes last, where earlier releases do not read.
 */
public final class ReportCodec {
    private static final Count[] COUNTS = Count.values();

    private interface Reader<T> {
        T read() throws Rejected;
    }

    private ReportCodec() {}

    public static byte[] pack(Report report) {
        Packer out = new Packer().number(report.number()).number(report.ageMs()).flag(report.isDoubted());
        write(report.counts(), out);
        write(report.unconfirmed(), out);
        write(report.editions(), out, (Integer id) -> out.number(id));
        write(report.words(), out, out::number);
        write(report.tallies(), out, tally -> {
            write(tally.counts(), out.text(tally.scheduler()).number(Double.doubleToLongBits(tally.startedS())));
            out.number(tally.epoch()).number(tally.seal());
        });
        write(report.viewing(), out, sample -> {
            writeStints(sample.titles(), out.text(sample.release()).number(sample.intervalMs()));
            writeStints(sample.minutes(), out);
        });
        return out.toBytes();
    }

    public static Report unpack(byte[] bytes, long home, int epoch) throws IOException {
        Unpacker in = new Unpacker(bytes);
        long number = in.number();
        long ageMs = in.number();
        boolean isDoubted = in.flag();
        Map<Count, Long> counts = readCounts(in);
        Map<Count, Long> unconfirmed = readCounts(in);
        List<Integer> editions = read(in, in::integer);
        List<Long> words = read(in, in::number);
        List<Tally> tallies = read(
                in,
                () -> new Tally(
                        in.text(), Double.longBitsToDouble(in.number()), readCounts(in), in.integer(), in.number()));
        List<ViewSample> viewing =
                read(in, () -> new ViewSample(in.text(), in.number(), readStints(in), readStints(in)));
        return new Report(
                home, epoch, number, ageMs, counts, editions, tallies, unconfirmed, isDoubted, words, viewing);
    }

    public static byte[] packStints(List<Stint> stints) {
        Packer out = new Packer();
        writeStints(stints, out);
        return out.toBytes();
    }

    public static List<Stint> unpackStints(byte[] bytes) throws IOException {
        return readStints(new Unpacker(bytes));
    }

    private static void writeStints(List<Stint> stints, Packer out) {
        write(stints, out, stint -> {
            int[] numbers = stint.toNumbers();
            out.number(numbers.length);
            for (int number : numbers) {
                out.number(number);
            }
        });
    }

    private static List<Stint> readStints(Unpacker in) throws Rejected {
        return read(in, () -> {
            int[] numbers = new int[in.count()];
            for (int at = 0; at < numbers.length; at++) {
                numbers[at] = in.integer();
            }
            return new Stint(numbers);
        });
    }

    private static void write(Map<Count, Long> counts, Packer out) {
        out.number(counts.size());
        counts.forEach((count, amount) -> out.number(count.ordinal()).number(amount));
    }

    /** Passes over those that only a later release knows. */
    private static Map<Count, Long> readCounts(Unpacker in) throws Rejected {
        Map<Count, Long> counts = new EnumMap<>(Count.class);
        for (int left = in.count(); left > 0; left--) {
            int kind = in.integer();
            long amount = in.number();
            if (kind >= 0 && kind < COUNTS.length) {
                counts.put(COUNTS[kind], amount);
            }
        }
        return counts;
    }

    private static <T> void write(List<T> all, Packer out, Consumer<T> writer) {
        out.number(all.size());
        all.forEach(writer);
    }

    private static <T> List<T> read(Unpacker in, Reader<T> reader) throws Rejected {
        List<T> all = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            all.add(reader.read());
        }
        return all;
    }
}
