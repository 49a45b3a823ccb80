package hearthcast.box.broadcast;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.client.index.LiveOrder;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** An application that follows every track as docs/library.md says, and gets the timeline that players get. */
final class LibraryRules {
    private final Staging stage;
    private final Excuses excuses;

    /** All three by track. */
    private final Map<Integer, Long> lastKeys = new HashMap<>();

    private final Map<Integer, List<Shot>> played = new HashMap<>();
    private final Map<Integer, List<Long>> lastOrders = new HashMap<>();
    private long programme;
    private Long lastIndex;

    LibraryRules(Staging stage, Excuses excuses) {
        this.stage = stage;
        this.excuses = excuses;
    }

    /** It asks again after each new index. */
    void follow() {
        Title title = stage.control().current();
        Long index = title == null
                ? null
                : stage.origins()
                        .confirmed
                        .floorKey(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, Integer.MAX_VALUE));
        if (Objects.equals(index, lastIndex)) {
            return;
        }
        lastIndex = index;
        if (programme != stage.control().programme()) {
            programme = stage.control().programme();
            lastKeys.clear();
            lastOrders.clear();
            played.clear();
        }
        orders().forEach((track, order) -> {
            requireOrder(
                    "library-out-of-order",
                    named(order.stream().filter(key -> !isRefused(key)).toList()));
            Long last = lastKeys.get(track);
            int from = last == null || !order.contains(last) ? order.size() - 1 : order.indexOf(last) + 1;
            List<Long> fetched =
                    order.stream().skip(from).takeWhile(key -> !isRefused(key)).toList();
            fetched.forEach(key -> lastKeys.put(track, key));
            lastOrders.put(track, order);
            List<Shot> own = played.computeIfAbsent(track, _ -> new ArrayList<>());
            if (last != null && !order.contains(last)) {
                own.clear(); // It goes on at the newest, and knows that it has skipped.
            }
            own.addAll(named(fetched));
            requireOrder("library-follower-out-of-order", own);
        });
    }

    /** Once an event is over, each track has all that players were given, and the follower has passed nothing by. */
    void requireWhole(Collection<Shot> recording) {
        follow();
        orders().forEach((track, order) -> {
            List<Shot> named = named(order);
            List<String> contents =
                    new ArrayList<>(order.stream().map(this::contentOf).toList());
            for (Shot shot : recording) {
                boolean isOwn = !named.isEmpty() && shot.rendition.equals(named.getFirst().rendition);
                if (isOwn && shot.hasFile() && !contents.remove(shot.bytes) && !excuses.mayLeaveRecording(shot)) {
                    stage.breach("library-lacks", shot.label);
                }
            }
            List<Shot> own = played.get(track);
            named.stream()
                    .dropWhile(shot -> own.isEmpty() || shot != own.getFirst())
                    .filter(shot -> !own.contains(shot))
                    .findFirst()
                    .ifPresent(shot -> stage.breach("library-follower-skips", shot.label));
        });
    }

    /** By track, those that are not empty. */
    private Map<Integer, List<Long>> orders() {
        Title title = stage.control().current();
        TitleIndex index = title == null ? null : stage.origins().lastIndex(title.id());
        List<Integer> editions =
                stage.control().editions().stream().map(Title::id).toList();
        Map<Integer, List<Long>> orders = new HashMap<>();
        for (int track = TrackLayout.FIRST_MEDIA_TRACK;
                index != null && track < title.tracks().size();
                track++) {
            try {
                orders.put(
                        track,
                        LiveOrder.of(
                                index,
                                title.id(),
                                track,
                                editions,
                                page -> stage.origins().confirmed.get(page.key(title.id())),
                                lastOrders.getOrDefault(track, List.of())));
            } catch (IOException | InterruptedException e) {
                stage.breach("library-fails", e.toString());
            }
        }
        orders.values().removeIf(List::isEmpty);
        return orders;
    }

    /** A key may be listed before its segment is stored only while a playlist says that it has promised some. The follower waits. */
    private boolean isRefused(long key) {
        return !stage.origins().confirmed.containsKey(key)
                && !stage.origins()
                        .lastIndex(stage.control().current().id())
                        .promising()
                        .isEmpty();
    }

    private String contentOf(long key) {
        byte[] content = stage.origins().confirmed.get(key);
        if (content == null) {
            stage.breach("library-key-absent", SegmentKey.format(key));
        }
        return content == null ? "" : new String(content, ISO_8859_1);
    }

    private List<Shot> named(List<Long> keys) {
        return keys.stream()
                .map(key -> stage.shots().withBytes(contentOf(key)).stream()
                        .filter(FileRules::isNamed)
                        .findFirst()
                        .orElse(null))
                .filter(Objects::nonNull)
                .toList();
    }

    private void requireOrder(String rule, List<Shot> shots) {
        for (int at = 1; at < shots.size(); at++) {
            Shot before = shots.get(at - 1);
            Shot shot = shots.get(at);
            if (!before.rendition.equals(shot.rendition)) {
                stage.breach("library-mixes-renditions", before + " then " + shot);
            } else if (before.encoder.equals(shot.encoder) && shot.moment <= before.moment) {
                stage.breach(rule, before + " then " + shot);
            }
        }
    }
}
