package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.Kind;

/** What all the parts of one broadcast share. */
record Staging(
        Story story, Strands strands, Shots shots, StagedControl control, StagedOrigins origins, Verdict verdict) {
    long nowMs() {
        return strands.nowMs();
    }

    boolean isDuring(Kind kind) {
        return story.during(kind, nowMs()).findAny().isPresent();
    }

    void breach(String rule, String detail) {
        verdict.add(rule, "at " + nowMs() + ": " + detail);
    }

    void log(String line) {
        verdict.log(nowMs(), line);
    }

    /** For what is long, and is shown only when it changes. */
    void show(String subject, String text) {
        verdict.show(nowMs(), subject, text);
    }
}
