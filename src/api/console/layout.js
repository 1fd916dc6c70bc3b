// Places the centers on the map. Centers share no geography, so only the pattern of their ties decides.

const rounds = 300;
/** Math.hypot is slower, and this runs some 100,000 times. */
const length = (x, y) => Math.sqrt(x * x + y * y);

/** The number of borders between every two centers. Centers that no ties join are set one further than the farthest. */
function hops(size, links) {
  const apart = Array.from({ length: size }, (_, i) =>
    Array.from({ length: size }, (_, j) => (i === j ? 0 : Infinity)));
  for (const [i, j] of links) {
    apart[i][j] = apart[j][i] = 1;
  }
  for (let via = 0; via < size; via++) {
    for (const row of apart) {
      row.forEach((direct, j) => (row[j] = Math.min(direct, row[via] + apart[via][j])));
    }
  }
  const farthest = Math.max(...apart.flat().filter(Number.isFinite));
  return apart.map((row) => row.map((distance) => Math.min(distance, farthest + 1)));
}

/** Stress majorisation: each point moves to where the others, weighted by 1 / hops², would have it. */
function relax(points, apart) {
  points.forEach((point, i) => {
    const sum = { x: 0, y: 0, weight: 0 };
    points.forEach((other, j) => {
      if (i !== j) {
        const weight = apart[i][j] ** -2;
        const stretch = apart[i][j] / (length(point.x - other.x, point.y - other.y) || 1);
        sum.x += weight * (other.x + stretch * (point.x - other.x));
        sum.y += weight * (other.y + stretch * (point.y - other.y));
        sum.weight += weight;
      }
    });
    if (sum.weight > 0) {
      Object.assign(point, { x: sum.x / sum.weight, y: sum.y / sum.weight });
    }
  });
}

/** Turns the points so that their long axis lies flat. */
function level(points) {
  const mean = (value) => points.reduce((sum, point) => sum + value(point), 0) / points.length;
  const [x0, y0] = [mean(({ x }) => x), mean(({ y }) => y)];
  const angle = Math.atan2(2 * mean(({ x, y }) => (x - x0) * (y - y0)),
    mean(({ x, y }) => (x - x0) ** 2 - (y - y0) ** 2)) / 2;
  return points.map(({ x, y }) => ({ x: x * Math.cos(angle) + y * Math.sin(angle),
    y: y * Math.cos(angle) - x * Math.sin(angle) }));
}

/** Stretches the points to the edges of the frame. */
function fit(points, frame) {
  const scale = (axis, length) => {
    const values = points.map((point) => point[axis]);
    const [low, high] = [Math.min(...values), Math.max(...values)];
    return values.map((value) => length * (high - low < 0.5 ? 0.5 : (value - low) / (high - low)));
  };
  const [xs, ys] = [scale("x", frame.width), scale("y", frame.height)];
  return xs.map((x, i) => ({ x, y: ys[i] }));
}

/** Nudges each point out of the ellipse of `room` round every other. */
function spread(points, room) {
  for (const point of points) {
    for (const other of points) {
      const [dx, dy] = [point.x - other.x, point.y - other.y];
      const distance = length(dx / room.width, dy / room.height);
      if (distance > 0 && distance < 1) {
        point.x += (dx * (1 / distance - 1)) / 4;
        point.y += (dy * (1 / distance - 1)) / 4;
      }
    }
  }
}

/** Points within `frame`, with `room` between them where it fits. `links` are pairs of indices. */
export function layOut(size, links, frame, room) {
  const apart = hops(size, links);
  let points = apart.map((_, i) => ({ x: Math.cos((2 * Math.PI * i) / size), y: Math.sin((2 * Math.PI * i) / size) }));
  for (let round = 0; round < rounds; round++) {
    relax(points, apart);
  }
  points = fit(level(points), frame);
  for (let round = 0; round < rounds; round++) {
    spread(points, room);
    points = fit(points, frame);
  }
  return points;
}
