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
        if (run != null && time == end && lasts == duration) {
            run.setAttribute("r", Integer.toString(++repeats));
        } else {
            run = Xml.add(timeline, "S");
            run.setAttribute("t", Long.toString(time));
            run.setAttribute("d", Long.toString(lasts));
            repeats = 0;
        }
        end = time + lasts;
        duration = lasts;
    }
}
