package hearthcast.box.gateway;

import java.util.Locale;

final class ContentTypes {
    private ContentTypes() {}

    /** Never a type that a browser would run, whatever a publisher calls a file. */
    static String of(String path) {
        return switch (path.substring(path.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT)) {
            case "ts" -> "video/mp2t";
            case "mp4", "m4s", "m4v", "cmfv", "fmp4" -> "video/mp4";
            case "m4a", "cmfa" -> "audio/mp4";
            case "webm" -> "video/webm";
            case "weba" -> "audio/webm";
            case "cmft", "m4t" -> "application/mp4";
            case "aac" -> "audio/aac";
            case "mp3" -> "audio/mpeg";
            case "ac3" -> "audio/ac3";
            case "ec3" -> "audio/eac3";
            case "vtt", "webvtt" -> "text/vtt";
            case "json" -> "application/json";
            case "jpg", "jpeg" -> "image/jpeg";
            case "png" -> "image/png";
            default -> "application/octet-stream";
        };
    }
}
