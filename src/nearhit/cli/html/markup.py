"""The parts of a page that has no script and nothing to fetch."""

import base64
from collections.abc import Iterable
from html import escape

_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"
_STYLE = """
body { font: 16px/1.45 system-ui, sans-serif; color: #1d2329; background: #fff;
       max-width: 70rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
h2 { margin-top: 2.2rem; border-bottom: 1px solid #d8dce0 }
h3 { font-size: 1rem; margin-bottom: .4rem }
.row { display: grid; gap: 1.2rem; grid-template-columns: repeat(auto-fit, minmax(var(--w), 1fr)) }
.cards { --w: 10rem } .slices { --w: 15rem } .pair { --w: min(24rem, 100%); align-items: start }
.pair > :only-child { max-width: 35rem }
.cards p { background: #f1f4f7; border-radius: .4rem; padding: .7rem 1rem; margin: 0 }
.cards { margin-bottom: 1rem } .sweep figure { margin-bottom: .8rem }
.cards b { display: block; font-size: 1.6rem }
figure { margin: 0 } figure img { width: 100%; display: block }
.slices img, .cut img { image-rendering: pixelated; max-height: 30rem; object-fit: contain;
                        object-position: left }
.details { display: flex; flex-wrap: wrap; gap: 0 1rem }
.details img { width: 256px; image-rendering: pixelated }
.cut { margin-top: 1rem } figcaption, .aside { color: #55606b; font-size: .9rem }
.notice { background: #fff4d6; padding: .6rem 1rem; border-radius: .4rem }
table { border-collapse: collapse; width: 100% }
th, td { text-align: left; vertical-align: top; padding: .25rem 1rem .25rem 0;
         border-bottom: 1px solid #eceef1 }
th { font-weight: 500; width: 45% }
"""


class Html(str):
    """Markup made here. Any other string is text, and is escaped on its way into a tag."""


def tag(name: str, *content: object, **attributes: str) -> Html:
    inside = "".join(part if isinstance(part, Html) else escape(str(part)) for part in content)
    marks = "".join(f' {key.rstrip("_")}="{escape(value)}"' for key, value in attributes.items())
    return Html(f"<img{marks}>" if name == "img" else f"<{name}{marks}>{inside}</{name}>\n")


def figure(png: bytes, caption: str) -> Html:
    source = "data:image/png;base64," + base64.b64encode(png).decode()
    return tag("figure", tag("img", src=source, alt=caption), tag("figcaption", caption))


def table(rows: Iterable[tuple[object, object]]) -> Html:
    return tag("table", *(tag("tr", tag("th", name), tag("td", text)) for name, text in rows))


def section(title: str, *content: Html) -> Html:
    return tag("section", tag("h2", title), *content)


def pair(*content: Html) -> Html:
    return tag("div", *content, class_="row pair")


def row_of_cards(cards: list[tuple[str, str]]) -> Html:
    return tag("div", *(tag("p", tag("b", big), text) for big, text in cards), class_="row cards")


def document(title: str, *content: Html) -> str:
    body = tag("body", tag("h1", title), *content)
    return (
        '<!doctype html>\n<html lang="en"><head><meta charset="utf-8">\n'
        '<meta name="viewport" content="width=device-width, initial-scale=1">\n'
        f'<meta http-equiv="Content-Security-Policy" content="{_POLICY}">\n'
        f"{tag('title', title)}<style>{_STYLE}</style></head>\n{body}</html>\n"
    )
