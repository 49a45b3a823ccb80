"""A live ladder lists a backup stream on a second host, whose requests for segments begin to hang. Each round of the
publisher waits for them, so the healthy primary freezes again and again, and loses segments."""

from field_lib import *


def case(home, title, control):  # control: the backup's host says 404 instead
    def stream(path, age):
        if not path.endswith(".m3u8"):
            return media(path)
        listed = window(age)
        return playlist(listed[0], [f"#EXTINF:2,\n{k}.ts\n" for k in listed])

    def backup_answer(path, age):
        if source.age() < 24 or path.endswith(".m3u8"):
            return stream(path, source.age())
        if not control:
            time.sleep(30)

    backup = Source(backup_answer)
    source = Source(
        lambda path, age: (
            stream(path, age)
            if path != "live.m3u8"
            else "#EXTM3U\n"
            + "".join(f"#EXT-X-STREAM-INF:BANDWIDTH=40000,RESOLUTION=640x360\n{at}v.m3u8\n" for at in ("primary/", backup.url))
        )
    )
    publisher = publish(source.url + "live.m3u8", title, "--live", "--allow-host", backup.host)
    player = Player(home, f"/{title}/primary/v.m3u8")
    source.until(84)
    player.stop()
    publisher.kill()
    lost = [k for k in range(12, 30) if f"primary/{k}.ts" not in player.names()]
    times = [one["at"] for one in player.got.values()]
    say(title, "longest wait for a segment:", round(max(b - a for a, b in zip(times, times[1:])), 1), "s; notices:", notices(title)[:4])
    check(not lost, f"{title}: players get each of the primary's segments; missing: {lost}")


if __name__ == "__main__":
    run(case)
