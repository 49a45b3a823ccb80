package hearthcast.backport.tool;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.Dom;
import hearthcast.common.io.Json;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.xml.sax.SAXException;

/** Calls what has stand-ins with seeded input, some of it bad, and notes each answer or kind of failure. */
public final class Sampler implements Callable<List<String>> {
    private static final int ROUNDS = 300;

    /** For Jackson. */
    public record Pair(String name, List<Long> numbers) {}

    private final RandomGenerator random = new SplittableRandom(1);
    private final List<String> notes = new ArrayList<>();
    private final SequencedMap<Integer, Integer> map = new LinkedHashMap<>();
    private final SequencedSet<Integer> set = new LinkedHashSet<>();
    private final List<Integer> list = new ArrayList<>();

    @Override
    public List<String> call() {
        for (int round = 0; round < ROUNDS; round++) {
            byte[] bytes = new byte[random.nextInt(40)];
            IntStream.range(0, bytes.length).forEach(at -> bytes[at] = (byte) random.nextLong());
            int a = random.nextInt(-3, 30);
            int b = random.nextInt(-3, 12);
            numbers(a, b);
            collections(a, b);
            bytes(bytes, a, b);
            buffers(new UnsafeBuffer(bytes.clone()), a, b);
            buffers(new UnsafeBuffer(ByteBuffer.allocateDirect(50).put(bytes), 3, bytes.length), a, b);
        }
        texts();
        futures();
        return notes;
    }

    private void numbers(int a, int b) {
        note(() -> List.of(Math.clamp(5L, b, a), Math.clamp(5L, (long) b, a), Math.clamp(5.5, b, a)));
        note(() -> List.of(Math.ceilDiv(a, b), Math.ceilDiv((long) b, a)));
        note(() -> List.of(random.nextLong(a), random.nextLong(b, a), random.nextDouble(), random.nextBoolean()));
        TimeUnit unit = TimeUnit.values()[Math.floorMod(a, TimeUnit.values().length)];
        note(() -> unit.convert(Duration.ofMillis(b * 98_765_432L)) + " " + unit.toChronoUnit());
        note(() -> IntStream.iterate(b, at -> at < a, at -> at + 3)
                .takeWhile(at -> at != 7)
                .boxed()
                .toList());
    }

    private void collections(int a, int b) {
        note(() -> map.putLast(b, a));
        note(() -> a % 2 == 0 ? map.pollFirstEntry() : map.lastEntry());
        note(() -> map.sequencedKeySet().reversed());
        set.addFirst(a);
        set.addLast(b);
        note(() -> List.of(set.getLast(), set.removeFirst(), set));
        note(() -> a % 3 == 0 ? list.removeLast() : a % 3 == 1 ? list.removeFirst() : list.getLast());
        if (b > 3) {
            list.addFirst(a);
        }
        Collections.shuffle(list, random);
        note(list::reversed);
        note(() -> Stream.of(list).map(List::getFirst).toList());
    }

    private void bytes(byte[] bytes, int a, int b) {
        String hex = HexFormat.of().withUpperCase().formatHex(bytes) + (b < 0 ? "g" : "");
        note(() -> HexFormat.of().parseHex(hex));
        note(() -> HexFormat.of().toHexDigits(HexFormat.fromHexDigitsToLong(hex, 0, Math.abs(b))));
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        crc.update(ByteBuffer.wrap(bytes));
        note(crc::getValue);
        note(() -> Arrays.mismatch(bytes, 0, bytes.length, Arrays.copyOf(bytes, 30), 0, Math.abs(a)));
        note(() -> ByteBuffer.wrap(bytes).slice(a, b).get(1, new byte[1]).getShort());
        InputStream in = new ByteArrayInputStream(bytes);
        note(() -> {
            in.skipNBytes(b);
            return in.readNBytes(a);
        });
        note(in::readAllBytes);
    }

    private void buffers(MutableDirectBuffer buffer, int a, int b) {
        ByteOrder order = a % 2 == 0 ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
        note(() -> {
            buffer.putLong(a, random.nextLong(), order);
            buffer.putFloat(b, 1.5f, order);
            return List.of(buffer.getShort(a), buffer.getInt(a + 1, order), buffer.getLong(b), buffer.getByte(a));
        });
        note(() -> {
            DirectBuffer view = new UnsafeBuffer(buffer, a, b + 3);
            buffer.putBytes(a + 1, view, 0, view.capacity());
            byte[] all = new byte[buffer.capacity()];
            buffer.getBytes(0, all);
            return all;
        });
    }

    private void texts() {
        note(() -> "a\n\nb\r\nc\rd\n".lines().map("<%s>"::formatted).toList());
        note(() -> Pattern.compile("\\d").matcher("a1b2").replaceAll(found -> "$0" + found.group()));
        note(() -> Pattern.compile("\\d")
                .matcher("a1b2")
                .results()
                .map(MatchResult::group)
                .toList());
        for (String host : List.of("10.0.0.1", "::1", "[::1]", "::ffff:10.0.0.1", "localhost", "1.2.3.256", "")) {
            note(() -> InetAddress.ofLiteral(host).getAddress());
        }
        String doctype = "<!DOCTYPE a [<!ENTITY e 'x'>]>";
        for (String start : List.of("", doctype, "<?p?><!-- - -->" + doctype, "<!--" + doctype + "-->")) {
            for (var charset : List.of(UTF_8, UTF_16)) {
                note(() -> Dom.text(Dom.parse(new ByteArrayInputStream((start + "<a b='&amp;'/>").getBytes(charset)))));
            }
        }
        note(() -> Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(new Pair("a", List.of(1L))), Pair.class));
    }

    private void futures() {
        CompletableFuture<Integer> failed = CompletableFuture.failedFuture(new IllegalStateException("a"));
        CompletableFuture<Integer> cancelled = new CompletableFuture<>();
        cancelled.cancel(false);
        for (var future : List.of(
                failed,
                failed.copy(),
                cancelled,
                CompletableFuture.completedFuture(1),
                new CompletableFuture<Integer>())) {
            note(future::state);
            note(future::resultNow);
            note(future::exceptionNow);
            note(() -> future.completeOnTimeout(2, 1, TimeUnit.MILLISECONDS)
                    .exceptionallyComposeAsync(_ -> CompletableFuture.completedFuture(3), Runnable::run)
                    .join());
        }
        note(() -> new CompletableFuture<>().orTimeout(1, TimeUnit.MILLISECONDS).get());
        Thread thread = Thread.ofPlatform().daemon().name("a-", 4).factory().newThread(() -> {});
        note(() -> thread.getName() + thread.isDaemon());
    }

    private void note(Callable<?> call) {
        String note;
        try {
            Object answer = call.call();
            note = answer instanceof byte[] bytes ? Arrays.toString(bytes) : String.valueOf(answer);
        } catch (IndexOutOfBoundsException _) {
            note = "out of bounds";
        } catch (SAXException _) {
            note = "refused";
        } catch (Exception e) {
            note = e.getClass().getName();
        }
        notes.add(notes.size() + ": " + note);
    }
}
