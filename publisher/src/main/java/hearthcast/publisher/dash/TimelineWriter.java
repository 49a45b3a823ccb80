package hearthcast.publisher.dash;

import hearthcast.publisher.read.Xml;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** Gives a template a SegmentTimeline, in which segments that follow each other and last as long are one run. */
final class TimelineWriter {
    private final Element timeline;
    private @Nullable Element run;
    private long end;
    private long duration;
    private int repeats;

    TimelineWriter(Element template) {
        timeline = Xml.add(template, "SegmentTimeline");
    }

    void add(long time, long lasts) {
        add(time, lasts, 1);
    }

    void add(long time, long lasts, int count) {
        if (run == null || time != end || lasts != duration) {
            run = Xml.add(timeline, "S");
            run.setAttribute("t", Long.toString(time));
            run.setAttribute("d", Long.toString(lasts));
            repeats = -1;
        }
        repeats += count;
        if (repeats > 0) {
            run.setAttribute("r", Integer.toString(repeats));
        }
        end = time + count * lasts;
        duration = lasts;
    }
}
