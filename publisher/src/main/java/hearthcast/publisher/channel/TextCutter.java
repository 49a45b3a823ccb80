package hearthcast.publisher.channel;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Pages.TextPage;
import hearthcast.client.index.TitleIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Cuts the past out of live manifests, into the same pages as the last time wherever their text is still there. For one thread. */
final class TextCutter {
    /** About two hours of a playlist with short names, which packs to 10 KB. A player that joins fetches each in turn. */
    private static final int PAGE_CHARS = 128 << 10;

    /** Every manifest may have two pages' worth in the head, so a title with many gets smaller pages. */
    private static final int ALL_CHARS = 1 << 20;

    /** So many of the newest segments are in no page. A gateway whose last text is a minute old then finds a new page in that. */
    private static final int NEWEST_SEGMENTS = 32;

    /** Likewise for periods. Gateways look at the last ones, and at the first. */
    private static final int NEWEST_PERIODS = 4;

    private static final Pattern PERIOD = Pattern.compile("<(?:[\\w.-]+:)?Period[\\s>]");
    private static final Pattern RUN_OR_END = Pattern.compile("<(?:[\\w.-]+:)?S\\s|</(?:[\\w.-]+:)?SegmentTimeline>");

    /** Hears of each page that a head marks. */
    interface Listener {
        void onPage(String id, String text);
    }

    private record Page(String id, String text) {}

    /** By the manifest's name, in the order of its text. */
    private final Map<String, List<Page>> earlier = new HashMap<>();

    /** Takes on those of another publisher's pages that are part of this text. */
    void adopt(String name, String text, List<TextPage> pages) {
        earlier.put(
                name,
                pages.stream()
                        .flatMap(page -> page.findIn(text).map(found -> new Page(page.id(), found)).stream())
                        .toList());
    }

    /**
     * The text, with marks in place of its pages.
     *
     * @param manifests how many the title has
     */
    String cut(String name, String text, int manifests, Listener listener) {
        int pageChars = Math.min(PAGE_CHARS, ALL_CHARS / manifests);
        List<Page> known = earlier.getOrDefault(name, List.of());
        if (known.isEmpty() && text.length() < pageChars) {
            return text;
        }
        Pass pass = new Pass(text, pageChars, known);
        (TitleIndex.isMpd(text) ? stretchesOfMpd(text) : stretchesOfPlaylist(text)).forEach(pass::cut);
        earlier.put(name, pass.pages);
        pass.pages.forEach(page -> listener.onPage(page.id, page.text));
        return pass.head.append(text, pass.done, text.length()).toString();
    }

    /** Each stretch that may go into pages, as the places at which it may be cut. */
    private static List<int[]> stretchesOfPlaylist(String text) {
        IntStream.Builder ends = IntStream.builder();
        for (int at = 0, end; (end = text.indexOf('\n', at) + 1) > 0; at = end) {
            if (text.charAt(at) != '#' && !Character.isWhitespace(text.charAt(at))) {
                ends.add(end);
            }
        }
        return text.contains("#EXTINF") ? List.of(within(ends.build().toArray(), 0, NEWEST_SEGMENTS)) : List.of();
    }

    /** Whole periods in the middle, and in the others all but the ends of each timeline. */
    private static List<int[]> stretchesOfMpd(String text) {
        int[] starts =
                PERIOD.matcher(text).results().mapToInt(MatchResult::start).toArray();
        int[] middle = within(starts, 1, NEWEST_PERIODS - 1);
        List<int[]> stretches = timelines(text, 0, middle.length == 0 ? text.length() : middle[0]);
        if (middle.length > 0) {
            stretches.add(middle);
            stretches.addAll(timelines(text, middle[middle.length - 1], text.length()));
        }
        return stretches;
    }

    private static List<int[]> timelines(String text, int from, int to) {
        List<int[]> stretches = new ArrayList<>();
        IntStream.Builder runs = IntStream.builder();
        for (var found = RUN_OR_END.matcher(text).region(from, to); found.find(); ) {
            if (text.charAt(found.start() + 1) == '/') {
                stretches.add(within(runs.build().toArray(), 1, NEWEST_SEGMENTS));
                runs = IntStream.builder();
            } else {
                runs.add(found.start());
            }
        }
        return stretches;
    }

    private static int[] within(int[] places, int oldest, int newest) {
        return places.length <= oldest + newest
                ? new int[0]
                : Arrays.copyOfRange(places, oldest, places.length - newest);
    }

    /** Goes through one text from its start. */
    private static final class Pass {
        private final String text;
        private final int pageChars;
        private final List<Page> known;
        private final List<Page> pages = new ArrayList<>();
        private final StringBuilder head = new StringBuilder();
        private int done;

        Pass(String text, int pageChars, List<Page> known) {
            this.text = text;
            this.pageChars = pageChars;
            this.known = known;
        }

        void cut(int[] places) {
            if (places.length < 2) {
                return;
            }
            int from = 0;
            for (Page page : known) {
                int at = text.indexOf(page.text, places[from], places[places.length - 1]);
                int first = Arrays.binarySearch(places, at);
                int last = Arrays.binarySearch(places, at + page.text.length());
                if (first >= 0 && last >= 0) {
                    // What is before the first page may be sliding out, and would make another page for every segment.
                    if (from > 0 || at - places[0] >= 2 * pageChars) {
                        cutAnew(places, from, first);
                    }
                    mark(page, at);
                    from = last;
                }
            }
            cutAnew(places, from, places.length - 1);
        }

        /** Leaves less than a page. */
        private void cutAnew(int[] places, int from, int to) {
            for (int start = from, end = from; end <= to; end++) {
                if (places[end] - places[start] >= pageChars) {
                    String cut = text.substring(places[start], places[end]);
                    mark(new Page(Pages.idOf(TextPage.toFields(cut)), cut), places[start]);
                    start = end;
                }
            }
        }

        private void mark(Page page, int at) {
            head.append(text, done, at).append(TextPage.mark(page.id, TitleIndex.isMpd(text)));
            done = at + page.text.length();
            pages.add(page);
        }
    }
}
